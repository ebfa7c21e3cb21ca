# 136. An interface that was named by its altname was ignored

**Found by** a model that tested the clients and connectors.

**How it showed.** The agent started, hooked nothing, and was healthy.

**Cause.** The check at the start knew alternative names, and the list of links did not. A static interface that the list lacked was skipped in silence.

**Fix.** Links are listed under each of their names, and rules use the first. A missing static interface is a fault in `status`.

**Cost.** None.

**Tests.** `LinuxDriverTest.KnowsAnInterfaceByAnyOfItsNames`.
