# 410. The term of a spare counted toward `HeliostatFrequentElections`

**Found by** a model that read the alert rules. It was shown with `promtool`, and not on a cluster.

**How it showed.** A spare with a term above the members' raised the alert when it started, and hid their elections while it ran. A removed replica can have such a term after a forced resume from a log that was behind.

**Cause.** The rule took the highest term of all targets, though the manual says that alerts listen to a spare only while it leads.

**Fix.** The rule leaves out a spare that does not lead.

**Cost.** None.

**Test.** "The term of a spare neither hides elections nor passes for some", in `tests/e2e/alerts_test.yml`.
