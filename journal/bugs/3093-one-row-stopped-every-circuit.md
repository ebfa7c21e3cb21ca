# 3093. When SONiC lost one port's row, every circuit stopped

**Found by** a model that tested the connectors, as a lead.

**How it showed.** The agent ended its contact, so all of the spine's circuits stopped for about 120 ms.

**Cause.** When a row goes, SONiC's server (`dbTableKeySubscribe`) sends a delete of the whole subscribed path. The same notification gives that row, with no fields, as the path's value. The agent read only the delete.

**Fix.** In SONiC's model, a notification of just that form deletes only the row. Any other delete of the table still ends the contact.

**Cost.** None. The form comes from reading the server's source: no SONiC server was run, and the emulated device removes no rows.

**Test.** `OcsCodecTest.ADeletionOfTheTableThatNamesOneRowTakesOnlyThatPort`, seen to fail first.
