# 445. The driver asked every server in one way

**Found by** a model that read the gNMI specification.

**Cause.** It always asked for JSON_IETF and ON_CHANGE, though only JSON is mandatory and some servers only sample. It ignored `atomic`, so a peer that such a notification left out stayed for ever.

**Fix.** `DeviceReader` asks for Capabilities, and then tries each encoding, width of path and mode until one brings values. Capabilities only set the order. My first plan was to believe them, but a proxy passes
on a list that it does not honour, and a small server has none. The claim likewise falls back from an empty Set to one that deletes nothing, and from an election id to none, which the log mentions.
`server_name` gives the name in the certificate. [Bug 433](433-a-get-of-single-leaves-read-as-empty.md) has the reading side.

**Tests.** The habits `json-only`, `proto`, `atomic`, `samples`, `old-fields`, `no-empty-sets` and `no-arbitration`, in the unit tests and over gRPC.
