//! Format 9 had *leftovers*: attachments whose custody had ended with their rows, although no keeper had the bytes.
//!
//! They are now owed like any others. Their records of custody go, since those may count a keeper's word that it did not need the file.

use super::Locals;
use crate::keys::WRITTEN_ATTACHMENTS;

const LEFTOVERS: &[u8] = b"blobs/leftover/";
const CUSTODY: &[u8] = b"blobs/custody/";

pub(super) fn upgrade_locals(locals: &mut Locals) {
    let leftovers = Vec::from_iter(locals.extract_if(.., |key, _| key.starts_with(LEFTOVERS)));
    for (key, _) in leftovers {
        let blob = &key[LEFTOVERS.len()..];
        locals.remove(&[CUSTODY, blob].concat());
        locals.insert([WRITTEN_ATTACHMENTS, blob].concat(), Vec::new());
    }
}
