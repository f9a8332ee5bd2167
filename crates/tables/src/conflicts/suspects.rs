//! Where a node keeps its suspects: in local records, which no peer gets.

use siding_values::{Error, Result};

use super::verify::Suspect;
use crate::errors::from_store;

/// What the local keys of suspects start with. The rest is the suspect.
const SUSPECTS: &[u8] = b"suspect/";

pub(crate) fn local_key(suspect: &Suspect) -> Vec<u8> {
    postcard::to_extend(suspect, SUSPECTS.to_vec()).expect("suspects serialise")
}

pub(crate) fn stored(
    stored: &siding_store::Snapshot,
) -> impl Iterator<Item = Result<Suspect>> + use<> {
    let decoded = stored
        .locals(SUSPECTS)
        .decoded(|key, _| Ok(postcard::from_bytes(&key[SUSPECTS.len()..])));
    decoded.map(|suspect| {
        suspect
            .map_err(from_store)?
            .map_err(|_| Error::corrupt("the record of a conflict is damaged"))
    })
}
