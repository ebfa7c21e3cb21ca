# 626. Under `run --gnmi`, devices that were to lose power together went one by one

**Found by** a model that tested the equipment. Of 16 devices killed at 500 ms, some still carried circuits 180 ms later, on a busy machine. The summary gave all the faults one time.

**Cause.** The runner waited for each device's process to end before it went on, and polled nothing meanwhile. It did not wait for nodes.

**Fix.** It only sends the signal, and waits when that device is next given power.

**Test.** `test_a_device_that_is_slow_to_end_holds_up_no_other_fault`. The effect seemed to be only on time, and so beyond a test. But a tracer can keep a parent from learning that its child has ended, for as long as it likes.
`test_a_run_has_a_process_for_each_device_and_faults_reach_them` covers a kill, and a return straight after one.

**Since then** a spine's devices share [one process](../grpc-on-the-loop.md), and a fault is a queued signal that ends no process, so there is nothing to wait for.
The tests are now `test_devices_that_share_a_process_fail_alone_and_hold_up_no_other_fault` and `test_a_run_serves_each_device_and_faults_reach_them`.
