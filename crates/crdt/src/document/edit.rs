//! What an update says of itself, so that every node can tell a value that was replaced from one that was lost.
//!
//! Each run of a node numbers its own *edits* of one column of one row: 1, 2, 3. An edit lives until it is *ended* by a
//! cell whose range of numbers contains its own. That is a later edit of the same author, or anybody's *mark*.
//!
//! ```text
//! Ann writes 'cracked'                   Ann 1..1 'cracked'
//! Ann corrects it                        Ann 1..2 'cracked rail'
//! Bob, who has that, writes 'mended'     Ann 1..2 mark      Bob 1..1 'mended'
//! Eve, who has none of it, writes 'ok'   Ann 1..2 mark      Bob 1..1 'mended'      Eve 1..1 'ok'
//! ```
//!
//! The column shows 'ok', as the latest write. 'mended' is alive and not shown, so it is lost. Containment is transitive,
//! so keeping the cells that nothing ends is a join, and no node has to record what it saw meet.
//!
//! A cell with no edit, such as an insert's, is never lost: any greater write removes it.

use std::cmp::Ordering;
use std::num::NonZeroU16;

use crate::bytes::{Reader, put_varint};
use crate::document::Cell;
use crate::ids::{RowId, ScopeId, WriterId};

/// What a cell with an [`Edit`] is. The numbers are stored and sent, in three bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// A new value.
    Change = 0,
    /// The value that the column had already, assigned again. It never wins, and is lost if the column shows another.
    Repeat = 1,
    /// A repeat that is known to be lost, though the value that it differs from has been erased.
    LostRepeat = 2,
    /// It has no value, and only ends the edits in its range.
    Mark = 3,
    /// A *stub*: the mark of one lost value that the depots keep apart from its row. It has that edit's own range, and is
    /// ended by whatever would have ended the edit.
    Archived = 4,
    /// A stub that a node got after it had [forgotten](crate::marks::stale_stubs) the edit. So the value had been ended
    /// before this archiving, or else archived once already.
    Stale = 5,
    /// All that its author has added to a sum. It merges as a change does, but no other author replaces it, and queries
    /// read it even if it has not won. So a sum needs no merge rule of its own.
    Tally = 6,
    /// A change that had lost in a deleted row, and has come back with that row. It never wins, whatever its time.
    LostChange = 7,
}

impl Role {
    #[inline]
    pub fn from_number(number: u8) -> Option<Self> {
        let roles = [
            Self::Change,
            Self::Repeat,
            Self::LostRepeat,
            Self::Mark,
            Self::Archived,
            Self::Stale,
            Self::Tally,
            Self::LostChange,
        ];
        roles.get(usize::from(number)).copied()
    }
}

/// Tells one of a row's scopes from the few others that it has lived in. A [`Cell`] has no room for a whole id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScopeTag(pub NonZeroU16);

impl ScopeTag {
    pub fn of(scope: ScopeId) -> Self {
        let remainder = (scope.0 % u64::from(u16::MAX)) as u16;
        Self(NonZeroU16::MIN.saturating_add(remainder))
    }
}

const _: () = assert!(size_of::<Cell>() <= 128);

/// Which of one author's edits a cell is or ends. It is packed so that a [`Cell`] takes two cache lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed)]
pub struct Edit {
    /// The first writer of the run that made the edits.
    pub author: WriterId,
    pub first: u32,
    /// Unless the cell is a mark, this is its own number.
    pub last: u32,
    pub role: Role,
    /// The scope that it was written in, unless that is the one of its row's insert. A copy does not otherwise say where
    /// its original is. A mark has none.
    pub away_in: Option<ScopeTag>,
}

const HAS_AUTHOR: u8 = 1;
const HAS_RANGE: u8 = 2;

impl Edit {
    /// Its role and its scope's tag, as one number.
    pub fn kind(self) -> u32 {
        self.role as u32 | u32::from({ self.away_in }.map_or(0, |tag| tag.0.get())) << 3
    }

    /// The first edit of `author`, of that [kind](Self::kind).
    #[inline]
    pub fn of_kind(kind: u32, author: WriterId) -> Option<Self> {
        Some(Self {
            author,
            first: 1,
            last: 1,
            role: Role::from_number(kind as u8 & 7)?,
            away_in: NonZeroU16::new((kind >> 3).try_into().ok()?).map(ScopeTag),
        })
    }

    #[inline]
    pub fn contains(self, other: Self) -> bool {
        let authors = (self.author, other.author);
        authors.0 == authors.1 && self.first <= other.first && other.last <= self.last
    }

    /// `| kind << 2 | flags: varint | [author: 8] | [first, last: varints] |`
    ///
    /// The author is left out if it is `writer`, that of the cell's version, and the range if it is 1..1.
    pub fn encode(self, writer: WriterId, out: &mut Vec<u8>) {
        let Self {
            author,
            first,
            last,
            ..
        } = self;
        let (has_author, has_range) = (author != writer, (first, last) != (1, 1));
        let flags = (u8::from(has_author) * HAS_AUTHOR) | (u8::from(has_range) * HAS_RANGE);
        put_varint(out, u64::from(self.kind()) << 2 | u64::from(flags));
        if has_author {
            out.extend_from_slice(&author.0.to_be_bytes());
        }
        if has_range {
            put_varint(out, first.into());
            put_varint(out, last.into());
        }
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'_>, writer: WriterId) -> Option<Self> {
        let head = u32::try_from(reader.varint()?).ok()?;
        let (mut edit, flags) = (Self::of_kind(head >> 2, writer)?, head as u8);
        if flags & HAS_AUTHOR != 0 {
            edit.author = WriterId(reader.u64()?);
        }
        if flags & HAS_RANGE != 0 {
            edit.first = reader.varint()?.try_into().ok()?;
            edit.last = reader.varint()?.try_into().ok()?;
        }
        Some(edit)
    }
}

impl Cell {
    #[inline]
    pub fn role(&self) -> Option<Role> {
        self.edit.map(|edit| edit.role)
    }

    /// Whether a column can show it.
    #[inline]
    pub fn may_win(&self) -> bool {
        matches!(self.role(), None | Some(Role::Change | Role::Tally))
    }

    /// Whether it only ends other edits.
    #[inline]
    pub fn is_mark(&self) -> bool {
        matches!(self.role(), Some(Role::Mark | Role::Archived | Role::Stale))
    }

    /// See [`Role::Archived`] and [`Role::Stale`].
    #[inline]
    pub fn is_stub(&self) -> bool {
        matches!(self.role(), Some(Role::Archived | Role::Stale))
    }

    /// Whether the two are one edit, be it as its value, its erasure or its stub.
    pub fn is_form_of(&self, other: &Self) -> bool {
        let range = |cell: &Self| cell.edit.map(|it| (it.author, it.first, it.last));
        self.column == other.column && range(self) == range(other)
    }

    /// Whether it is an edit of `row` that was written in `scope`, as far as a [`ScopeTag`] tells.
    pub fn was_edited_in(&self, row: RowId, scope: ScopeId) -> bool {
        let tag = (!row.is_born_in(scope)).then(|| ScopeTag::of(scope));
        self.edit.is_some_and(|edit| { edit.away_in } == tag)
    }

    /// Whether it is an edit that still has its value.
    #[inline]
    pub fn is_edit_with_value(&self) -> bool {
        !self.erased && self.edit.is_some() && !self.is_mark()
    }

    /// Whether it is a [change](Role::Change) or a [tally](Role::Tally) that still has its value.
    #[inline]
    pub fn is_change(&self) -> bool {
        !self.erased && matches!(self.role(), Some(Role::Change | Role::Tally))
    }

    /// See [`Role::Tally`].
    #[inline]
    pub fn is_tally(&self) -> bool {
        self.role() == Some(Role::Tally)
    }

    /// For two cells of one column: `Greater` if this one ends `other`, and `Equal` if they are one write, wherever placed.
    #[inline]
    pub(crate) fn compare_edits(&self, other: &Self) -> Option<Ordering> {
        let (ours, theirs) = (self.edit?, other.edit?);
        // A refused transaction's number is used again. If it is settled after all, its repeat must not end a change.
        let rank = |cell: &Self, edit: Edit| {
            let is_final = edit.role == Role::Mark;
            (is_final, cell.is_mark(), cell.may_win(), edit.role)
        };
        match (ours.contains(theirs), theirs.contains(ours)) {
            // Of the forms of one edit, a stub and then a mark are the last, and a conversion or an erasure follows what it was made from.
            (true, true) => {
                let by_role = rank(self, ours).cmp(&rank(other, theirs));
                Some(by_role.then_with(|| self.compare_writes(other)))
            }
            (true, false) => Some(Ordering::Greater),
            (false, true) => Some(Ordering::Less),
            (false, false) => None,
        }
    }

    /// Whether a fragment that has this cell has no use for the edit `other`, of the same column.
    #[inline]
    pub fn ends(&self, other: &Self) -> bool {
        self.compare_edits(other)
            .is_some_and(|order| order.is_gt() || (order.is_eq() && !other.beats(self)))
    }
}
