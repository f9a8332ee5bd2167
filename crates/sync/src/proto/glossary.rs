//! Long lists of scopes, said as changes to one that both sides know.
//!
//! Two nodes work out the scopes that they share from the same membership, so they seldom have to tell each other. A
//! message names a *base* by its digest, and each of its lists by what that adds and lacks. The base is what the peer
//! last named in its terms, or before that a guess: the speaker's own list.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use siding_store::{ScopeId, ScopeSet};

/// A list is spelled out unless that takes more scopes than this. A wrong guess costs a round trip.
pub(crate) const LEAST_SAVING: usize = 32;
/// Terms that cross on the way can each name a base that the other side has just left.
const BASES_KEPT: usize = 4;

type Scopes = BTreeSet<ScopeId>;
type Digest = [u8; 16];

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Abbreviation {
    base: Digest,
    /// For each list of the message, unless it is spelled out: what it lacks of the base. The list has what it adds.
    lacking: Vec<Option<Scopes>>,
}

/// The lists that one connection has lately had in its terms.
#[derive(Default)]
pub(crate) struct Glossary {
    /// Newest first.
    bases: VecDeque<(Digest, Scopes)>,
    /// The one to speak in, or `None` to spell all out.
    chosen: Option<Digest>,
    has_heard_terms: bool,
}

impl Glossary {
    /// Takes in the scopes of this node's terms.
    pub(crate) fn note_own(&mut self, scopes: &ScopeSet) {
        let digest = self.keep(scopes);
        if !self.has_heard_terms {
            self.chosen = digest;
        }
    }

    /// Takes in the scopes of the peer's terms, or `None` if those had a base that is not known here.
    pub(crate) fn note_peers(&mut self, scopes: Option<&ScopeSet>) {
        self.chosen = scopes.and_then(|scopes| self.keep(scopes));
        self.has_heard_terms = true;
    }

    fn keep(&mut self, scopes: &ScopeSet) -> Option<Digest> {
        let scopes = long_list(scopes)?;
        let digest = digest(scopes);
        self.bases.retain(|(known, _)| *known != digest);
        self.bases.push_front((digest, scopes.clone()));
        self.bases.truncate(BASES_KEPT);
        Some(digest)
    }

    fn base(&self, digest: Digest) -> Option<&Scopes> {
        let found = self.bases.iter().find(|(known, _)| *known == digest);
        found.map(|(_, scopes)| scopes)
    }

    /// Takes the base's scopes out of those of a message's `lists` where that pays.
    pub(crate) fn shorten(&self, lists: Vec<&mut ScopeSet>) -> Option<Abbreviation> {
        let (digest, mut lacking) = (self.chosen?, Vec::new());
        let base = self.base(digest)?;
        for list in lists {
            lacking.push(match list {
                ScopeSet::Only(list)
                    if 2 * list.intersection(base).count() > base.len() + LEAST_SAVING =>
                {
                    let lacking = base - &**list;
                    list.retain(|scope| !base.contains(scope));
                    Some(lacking)
                }
                _ => None,
            });
        }
        let is_any = lacking.iter().any(Option::is_some);
        is_any.then_some(Abbreviation {
            base: digest,
            lacking,
        })
    }

    /// Undoes [`Self::shorten`], and tells whether it could. The peer may have guessed one of `guesses`.
    pub(crate) fn expand(
        &self,
        abbreviation: &Abbreviation,
        lists: Vec<&mut ScopeSet>,
        guesses: &[&ScopeSet],
    ) -> bool {
        let mut guesses = guesses.iter().copied().filter_map(long_list);
        let base = self.base(abbreviation.base);
        let Some(base) = base.or_else(|| guesses.find(|it| digest(it) == abbreviation.base)) else {
            return false;
        };
        for (list, lacking) in lists.into_iter().zip(&abbreviation.lacking) {
            if let (ScopeSet::Only(list), Some(lacking)) = (list, lacking) {
                list.extend(base.difference(lacking).copied());
            }
        }
        true
    }
}

fn long_list(scopes: &ScopeSet) -> Option<&Scopes> {
    match scopes {
        ScopeSet::Only(scopes) if scopes.len() > LEAST_SAVING => Some(scopes),
        _ => None,
    }
}

fn digest(scopes: &Scopes) -> Digest {
    let hash = blake3::hash(&postcard::to_stdvec(scopes).expect("scopes serialise"));
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scopes(ids: std::ops::Range<u64>) -> ScopeSet {
        ScopeSet::only(ids.map(ScopeId))
    }

    #[test]
    fn lists_come_back_whole_where_the_base_is_known_and_not_at_all_elsewhere() {
        let mut speaker = Glossary::default();
        speaker.note_own(&scopes(10..110));
        let lists = [scopes(12..111), scopes(10..13), ScopeSet::Everything];
        let mut sent = lists.clone();
        let abbreviation = speaker.shorten(sent.iter_mut().collect()).unwrap();
        assert_eq!(
            sent,
            [scopes(110..111), scopes(10..13), ScopeSet::Everything]
        );

        let mut hear =
            |guess| Glossary::default().expand(&abbreviation, sent.iter_mut().collect(), &[&guess]);
        assert!(!hear(scopes(10..109)));
        assert!(hear(scopes(10..110)));
        assert_eq!(sent, lists);
    }
}
