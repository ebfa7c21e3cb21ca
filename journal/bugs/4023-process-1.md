# 4023. As process 1, the program reaped no orphans, and some commands ignored SIGTERM

**Found by** a model that ran the product as a container's command.

**Cause.** The kernel gives process 1 no signal that it has no handler for, and gives it every orphan. Even a handler that cleans up and raises the signal again does nothing there.

**Fix.** In process 1, `main` forks before anything else. The parent only passes signals on and reaps, and exits with the child's status, or 128 plus its signal. So no command needs to know.

**Not chosen.** A handler in each command, and `waitpid(-1)` in the supervisor. The next command would lack the first, and the second would take the statuses of children that other code waits for.

**Tests.** `tests/e2e/test_first_process.py`. All but the last fail without the fix.
