# CREW-2: a mate's photograph was in no claim

Found by an independent model-run test of sync.

**How it showed.** A tablet had shown a photograph whose author was then destroyed. It was safe to wipe before any depot had the file.

**Cause.** A file that is fetched for a reader is not in custody, since another node answers for it. Only keepers named their attachments in a claim.

**Fix.** The claim names every file here that no receipt speaks for.

**Tests.** `tablet_with_the_only_copy_of_a_mates_photograph_is_not_safe`, and `tablets_are_destroyed_as_soon_as_they_are_safe`.

**Cost.** A question has about 70 bytes more for each fetched attachment.

**What is left.** Such a copy may still be evicted, or freed with its row. To take every fetched file into custody would fill the tablets of a fleet with one depot.
