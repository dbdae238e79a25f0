# A repeated nonce let a listener read and forge frames

**Found by** a model that read the journal, on 0.6.0.

**How it showed.** It was not shown on processes. A snapshot of memory that is resumed twice gives two frames one nonce.

**Cause.** ChaCha20-Poly1305 then repeats its key stream and its one-time key.

**Fix.** Frames are sealed with AES-256-GCM-SIV, from the `aes-gcm-siv` crate. Nonce and tag keep their sizes.

**Cost.** Wire format 7. A processor without AES instructions takes longer for a frame; that was not measured.

**Test.** `a_repeated_nonce_does_not_repeat_the_key_stream`.
