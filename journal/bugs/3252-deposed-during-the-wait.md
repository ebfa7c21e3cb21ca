# 3252. An agent that was deposed during its wait went on to use the device

**Found by** a model that wrote `spec/claims.pml` for [3210](3210-a-lent-device-that-restarted.md), and compared it with the code.

**How it showed.** In a test of the driver, a higher election id claimed the device while an agent waited out `timeout_ms`. The agent then made contact and read the circuits as its own.
It would notice within a second, but a rival that claimed just after it is free to move circuits sooner.

**Cause.** The wait ends with a Set that lets earlier ones through. Any answer to it would do, even a denial of the agent's id.

**Fix.** That denial ends the attempt. The model fails without it, as `GO_ON_WHEN_DEPOSED`.

**Cost.** None.

**Test.** `AnAgentThatIsDeposedWhileItWaitsTakesNoCircuitForLit`, seen to fail first.
