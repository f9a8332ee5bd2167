//! Where depots say that they can be reached: `--advertise`.
//!
//! The addresses have a small table of their own, so that reading them costs nothing for each tablet of the fleet.
//! Unlike other statements, a depot's address is overwritten by its next one. An empty one takes it back.

use std::collections::BTreeMap;

use siding_store::{ColumnId, Location, NodeId, RowId, RowKey, Store};

use crate::layout::ADDRESSES;
use crate::{Result, Roster};

const ADDRESS: ColumnId = ColumnId(16);

fn address_row(node: NodeId) -> RowKey {
    RowKey::new(ADDRESSES, RowId::named(&[b"address", &node.0]))
}

impl Roster {
    /// The address that each node has given for itself. Some may be no depots any more, or be shut out.
    pub fn addresses(&self) -> Result<BTreeMap<NodeId, String>> {
        let mut addresses = BTreeMap::new();
        let stored = self.snapshot.rows(ADDRESSES).documents();
        let mut rows = stored.collect::<siding_store::Result<BTreeMap<_, _>>>()?;
        let arriving = self
            .arriving
            .iter()
            .filter(|(key, _)| key.table == ADDRESSES);
        rows.extend(arriving.map(|(key, document)| (*key, document.clone())));
        for (key, document) in rows {
            if let Some(cell) = document.cell(ADDRESS)
                && let Some(seal) = cell.seal.as_ref()
                && key == address_row(seal.signer)
                && let Ok(address) = str::from_utf8(&cell.value)
                && !address.is_empty()
            {
                addresses.insert(seal.signer, address.to_owned());
            }
        }
        Ok(addresses)
    }

    /// Whether a peer has brought an address after the snapshot with this sequence number.
    pub fn has_new_address_since(&self, sequence: u64) -> bool {
        let mut merged = self.snapshot.merged_since(sequence);
        merged.any(|table| table == ADDRESSES)
    }

    /// Tells the fleet this node's address, or that it has none, if that is news. Peers take it only from a depot.
    pub fn advertise(&self, store: &Store, address: Option<&str>) -> Result<()> {
        if self.addresses()?.get(&store.node()).map(String::as_str) == address {
            return Ok(());
        }
        let key = address_row(store.node());
        let mut draft = store.draft(&self.snapshot);
        draft.skip_gate();
        let statement = [(ADDRESS, address.unwrap_or_default())];
        draft.update(key, &self.document(key)?, Location::GLOBAL, statement)?;
        store.commit(draft)?;
        Ok(())
    }
}
