# 3250. An agent that regained contact took a lent device with no wait

**Found by** a model that looked for the mistake of [3210](3210-a-lent-device-that-restarted.md) elsewhere.

**How it showed.** In a test of the driver, an agent's contact broke, the device restarted, and an agent with a lower election id lit a circuit on it. The first agent then took the device at once, and was free to remove that circuit.

**Cause.** A running agent counted on its claim being denied if it had a rival. Only a rival with a higher id causes that.

**Fix.** Every contact that would skip the wait makes the checks of 3210, against the last id that the device took. `spec/claims.pml` fails without that, as `TRUST_THE_LAST_CONTACT`.

**Cost.** Two or three more Sets for each new contact. The agent waits `timeout_ms` if its checks go unanswered and its claim then succeeds, as when a frozen device wakes between them, or if the answer to a claim was lost.

**Test.** `SoDoesAnAgentThatHasOnlyLostContact`, seen to fail first.
