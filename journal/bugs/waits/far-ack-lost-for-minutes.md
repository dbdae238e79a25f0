# A far node's acknowledgement took minutes

See [mule-returns-acks-slowly](mule-returns-acks-slowly.md).
