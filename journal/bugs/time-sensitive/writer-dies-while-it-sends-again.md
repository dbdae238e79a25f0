# A writer that dies while it sends a stream again takes its records along

**Found by** a model, by reading.

**How it showed.** After a power cut, a writer had records replicated. It then met a witness that dated 40 earlier ones, and left while it sent all again. A teammate that had been away never got the replicated records.

**Cause.** The first part that is sent again calls all earlier ones dead. `Feed::bury` then dropped a holder's copies, though their new ones come last.

**Fix.** A holder keeps what it had behind no hole as *old copies* (`urgent/old_copies`), until some feed has each record again behind no hole. If nothing comes for 3 s and the writer is no neighbour, they spread as orphaned values do, by the same item.
A neighbour gets them after all else, so its subscribers have the earlier records first. A restart puts them back from the log.

**Not built.** Keeping the copies alive would have them overtake the earlier records in every ordinary resend. Sending again in a feed of its own needs feeds that are not named by their boot.

**Cost.** A subscriber that gets the old copies has a gap for the earlier records that the writer had yet to send, even if it returns. It would have had that gap too if the writer had met no witness. A replay has them all.

**Test.** `a_replicated_record_is_relayed_though_its_writer_dies_while_it_sends_the_stream_again`. In its first form the record was never confirmed, since it waited for the undated ones. It now has that case and two in which it is, with losses, a line, restarts and a second death.
