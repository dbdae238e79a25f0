# A far node's acknowledgement took minutes

See [mule-returns-acks-slowly](bug-mule-returns-acks-slowly.md).
