# CLIENT-15: COPY took bytes that WIN1252 lacks

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A UTF-8 file that was loaded as WIN1252 was stored garbled, where PostgreSQL refuses it.

**Cause.** The library maps the gaps to control characters, as browsers do.

**Fix.** Those fail with `22P05`, in both directions and in all of Windows's encodings.

**Tests.** `--case CLIENT-15`.

**Cost.** One more pass over such text.
