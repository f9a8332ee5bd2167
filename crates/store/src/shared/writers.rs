//! The writers under which this run gives out positions.

use siding_crdt::{NodeId, Origin, WriterId};

use crate::size::Size;

/// A writer for each [`Size`].
#[derive(Clone, Copy)]
pub(crate) struct Writers {
    pub(crate) origins: [Origin; 3],
    pub(crate) ids: [WriterId; 3],
    /// The author of new [edits](crate::Edit). It is the first writer until it is [renewed](Self::renew_editor).
    pub(crate) editor: WriterId,
}

impl Writers {
    pub(crate) fn new(node: NodeId, nonces: [u64; 3]) -> Self {
        let origins = nonces.map(|nonce| Origin { node, nonce });
        let ids = origins.map(|origin| origin.writer());
        Self {
            origins,
            ids,
            editor: ids[0],
        }
    }

    pub(crate) fn origin(&self, size: Size) -> Origin {
        self.origins[size as usize]
    }

    /// One more writer, for the heads that a salvage makes up.
    pub(crate) fn salvager(&self) -> Origin {
        // It must differ from the nonces of `renew` and `renew_editor`.
        let (node, nonce) = (self.origins[0].node, self.ids[0].0.rotate_left(32));
        Origin { node, nonce }
    }

    /// Replaces all writers with ones that have never written.
    pub(crate) fn renew(&mut self) {
        *self = Self::new(self.origins[0].node, self.ids.map(|id| id.0));
    }

    /// Replaces the editor with one that has never edited. The writers stay.
    pub(crate) fn renew_editor(&mut self) {
        // Inverted, or a later `renew` would come to the same id.
        let (node, nonce) = (self.origins[0].node, !self.editor.0);
        self.editor = Origin { node, nonce }.writer();
    }
}
