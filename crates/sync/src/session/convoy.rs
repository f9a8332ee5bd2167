//! Offering several early relays as one (`fanout/relay.rs`).
//!
//! The link stands idle from an offer until its answer, which comes only once the peer has decoded all that went before. A crew's
//! week is some seventy relays. So those that are ready go as a *convoy*: one promise, and then a step for each, as a backlog does
//! (`session/backlog.rs`). All of its manifests are marked as relayed, so the peer checks each step as it would the relay alone.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use siding_crdt::Level;
use siding_store::Seq;

use crate::fanout::relay::Relay;
use crate::proto::manifest::{Lane, Manifest, Part, Span};

/// A peer of an earlier level is offered each relay by itself.
pub(crate) const LEAST_LEVEL: Level = Level::THIRD;

/// The relays that have been promised, and are yet to be sent.
pub(crate) struct Convoy {
    /// Its spans begin later once the peer has trimmed it.
    pub promise: Manifest,
    /// Each with the spans that the peer had yet to be sent. They go on from those of the relays before it.
    relays: VecDeque<(Arc<Relay>, Vec<Span>)>,
}

/// One batch of a convoy.
pub(crate) struct Leg {
    /// `None` if the peer has its rows from elsewhere, so that only its conditions go.
    pub relay: Option<Arc<Relay>>,
    pub manifest: Manifest,
    /// How far the peer and the earlier batches have each of its lanes.
    pub starts: Vec<(Lane, Seq)>,
}

impl Convoy {
    pub(crate) fn new(relays: Vec<(Arc<Relay>, Vec<Span>)>) -> Self {
        let spans = relays.iter().flat_map(|(_, spans)| spans);
        Self {
            promise: Manifest {
                part: Part::Promise,
                is_relayed: true,
                spans: joined(spans.copied()),
                ..Manifest::default()
            },
            relays: relays.into(),
        }
    }

    /// Takes the next relay that the peer lacks any of, or else all before that one as a batch with no rows.
    pub(crate) fn take(&mut self) -> Leg {
        let lacks_any = |spans: &[Span]| spans.iter().any(|it| self.trimmed(*it).len() > 0);
        let needless = self
            .relays
            .iter()
            .take_while(|it| !lacks_any(&it.1))
            .count();
        let (relay, spans) = match needless {
            0 => {
                let (relay, spans) = self.relays.pop_front().expect("its last leg has yet to go");
                (Some(relay), spans)
            }
            _ => (
                None,
                joined(self.relays.drain(..needless).flat_map(|it| it.1)),
            ),
        };
        let manifest = Manifest {
            part: if self.is_over() {
                Part::Whole
            } else {
                Part::Step
            },
            is_relayed: true,
            spans: spans.iter().map(|span| self.trimmed(*span)).collect(),
            ..Manifest::default()
        };
        assert_eq!(relay.is_some(), manifest.positions() > 0);
        Leg {
            relay,
            manifest,
            starts: spans.iter().map(|it| (it.lane, it.from)).collect(),
        }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.relays.is_empty()
    }

    fn trimmed(&self, span: Span) -> Span {
        let index = self.promise.find(span.lane);
        let from = index.map_or(span.to, |index| self.promise.spans[index].from);
        Span {
            from: from.clamp(span.from, span.to),
            ..span
        }
    }
}

/// One span for each lane in which any of `spans` has positions. In each lane they follow each other without a gap.
fn joined(spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut lanes = BTreeMap::<Lane, Span>::new();
    for span in spans.filter(|span| span.len() > 0) {
        let whole = lanes.entry(span.lane).or_insert(Span {
            to: span.from,
            ..span
        });
        assert_eq!(whole.to, span.from, "a convoy has a gap");
        whole.to = span.to;
    }
    lanes.into_values().collect()
}
