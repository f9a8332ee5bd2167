//! Snowball's French stemmer. While it works, capitals stand for vowels that count as consonants, and `H` for a diaeresis.

use super::Word;

const NOUN_SUFFIXES: &str = "ance iqUe isme able iste eux ances iqUes ismes ables istes atrice ateur ation atrices ateurs ations \
    logie logies usion ution usions utions ence ences ement ements ité ités if ive ifs ives eaux aux euse euses issement issements \
    amment emment ment ments";
const VERB_SUFFIXES_WITH_I: &str = "îmes ît îtes i ie ies ir ira irai iraIent irais irait iras irent irez iriez irions irons iront \
    is issaIent issais issait issant issante issantes issants isse issent isses issez issiez issions issons it";
const VERB_SUFFIXES: &str = "ions é ée ées és èrent er era erai eraIent erais erait eras erez eriez erions erons eront ez iez \
    âmes ât âtes a ai aIent ais ait ant ante antes ants as asse assent asses assiez assions";

/// The region that is the whole word.
const ALL: usize = 0;

fn is_vowel(letter: char) -> bool {
    "aeiouyâàëéêèïîôûù".contains(letter)
}

fn is_consonant(letter: char) -> bool {
    !is_vowel(letter)
}

pub fn stem(word: &str) -> String {
    let mut stemmer = Stemmer::new(word);
    let has_lost_suffix =
        stemmer.noun_suffix() || stemmer.verb_suffix_with_i() || stemmer.verb_suffix();
    if has_lost_suffix {
        _ = stemmer.word.replace(ALL, "Y", "i") || stemmer.word.replace(ALL, "ç", "c");
    } else {
        stemmer.residual_suffix();
    }
    let Word(mut word) = stemmer.word;
    if ["enn", "onn", "ett", "ell", "eill"]
        .iter()
        .any(|it| word.ends_with(it))
    {
        word.pop();
    }
    let head = word.trim_end_matches(is_consonant);
    if head.len() < word.len() && head.ends_with(['é', 'è']) {
        word.replace_range(head.len() - 'é'.len_utf8()..head.len(), "e");
    }
    let word = word.replace("He", "ë").replace("Hi", "ï").replace('H', "");
    word.to_ascii_lowercase()
}

fn with_capitals(word: &str) -> String {
    let mut letters = Vec::from_iter(word.chars());
    let mut at = 0;
    while at < letters.len() {
        let is_vowel_at = |place: usize| letters.get(place).is_some_and(|it| is_vowel(*it));
        match (letters[at], letters.get(at + 1).copied()) {
            (_, Some(next @ ('u' | 'i' | 'y')))
                if is_vowel_at(at) && (next == 'y' || is_vowel_at(at + 2)) =>
            {
                letters[at + 1] = next.to_ascii_uppercase();
            }
            ('ë', _) => _ = letters.splice(at..=at, ['H', 'e']),
            ('ï', _) => _ = letters.splice(at..=at, ['H', 'i']),
            ('y', _) if is_vowel_at(at + 1) => letters[at] = 'Y',
            ('q', Some('u')) => letters[at + 1] = 'U',
            _ => at += 1,
        }
    }
    String::from_iter(letters)
}

/// A word, and the starts of the regions that the algorithm calls RV, R1 and R2.
struct Stemmer {
    word: Word,
    rv: usize,
    r1: usize,
    r2: usize,
}

impl Stemmer {
    fn new(word: &str) -> Self {
        let word = Word(with_capitals(word));
        let mut letters = word.0.chars();
        let starts_with_vowels = letters.clone().take(2).all(is_vowel);
        if starts_with_vowels
            || ["par", "col", "tap"]
                .iter()
                .any(|it| word.0.starts_with(it))
        {
            letters.nth(2);
        } else {
            letters.next();
            letters.find(|it| is_vowel(*it));
        }
        let rv = word.0.len() - letters.as_str().len();
        let r1 = word.region_after(0, is_vowel);
        let r2 = word.region_after(r1, is_vowel);
        Self { word, rv, r1, r2 }
    }

    fn noun_suffix(&mut self) -> bool {
        let Self {
            ref mut word,
            rv,
            r1,
            r2,
        } = *self;
        let Some(suffix) = word.longest(ALL, NOUN_SUFFIXES) else {
            return false;
        };
        let shorten_ic = |word: &mut Word| word.remove(r2, "ic") || word.replace(ALL, "ic", "iqU");
        match suffix.trim_end_matches('s') {
            "atrice" | "ateur" | "ation" if word.remove(r2, suffix) => _ = shorten_ic(word),
            "logie" => return word.replace(r2, suffix, "log"),
            "usion" | "ution" => return word.replace(r2, suffix, "u"),
            "ence" => return word.replace(r2, suffix, "ent"),
            "ement" if word.remove(rv, suffix) => {
                _ = match word.longest(ALL, "iv eus abl iqU ièr Ièr") {
                    Some("iv") => word.remove(r2, "iv") && word.remove(r2, "at"),
                    Some("eus") => word.remove(r2, "eus") || word.replace(r1, "eus", "eux"),
                    Some(next @ ("abl" | "iqU")) => word.remove(r2, next),
                    Some(next) => word.replace(rv, next, "i"),
                    None => false,
                }
            }
            "ement" => return false,
            "ité" if word.remove(r2, suffix) => {
                _ = word.remove(r2, "abil")
                    || word.replace(ALL, "abil", "abl")
                    || shorten_ic(word)
                    || word.remove(r2, "iv")
            }
            "if" | "ive" if word.remove(r2, suffix) => {
                _ = word.remove(r2, "at") && shorten_ic(word)
            }
            "eaux" => return word.replace(ALL, suffix, "eau"),
            "aux" => return word.replace(r1, suffix, "al"),
            "euse" => return word.remove(r2, suffix) || word.replace(r1, suffix, "eux"),
            "issement" => {
                return word.before(ALL, suffix).ends_with(is_consonant) && word.remove(r1, suffix);
            }
            // What is left of an adverb may be a participle, so it goes on to the suffixes of verbs.
            adverb @ ("amment" | "emment" | "ment") => {
                _ = match adverb {
                    "amment" => word.replace(rv, suffix, "ant"),
                    "emment" => word.replace(rv, suffix, "ent"),
                    _ => word.before(rv, suffix).ends_with(is_vowel) && word.remove(rv, suffix),
                };
                return false;
            }
            _ => return word.remove(r2, suffix),
        }
        true
    }

    fn verb_suffix_with_i(&mut self) -> bool {
        let Self {
            ref mut word, rv, ..
        } = *self;
        word.longest(rv, VERB_SUFFIXES_WITH_I)
            .is_some_and(|suffix| {
                word.before(rv, suffix)
                    .ends_with(|it| it != 'H' && is_consonant(it))
                    && word.remove(rv, suffix)
            })
    }

    fn verb_suffix(&mut self) -> bool {
        let Self {
            ref mut word,
            rv,
            r2,
            ..
        } = *self;
        match word.longest(rv, VERB_SUFFIXES) {
            None => false,
            Some("ions") => word.remove(r2, "ions"),
            Some(suffix) => {
                word.remove(rv, suffix);
                if suffix.starts_with(['a', 'â']) {
                    word.remove(rv, "e");
                }
                true
            }
        }
    }

    fn residual_suffix(&mut self) {
        let Self {
            ref mut word,
            rv,
            r2,
            ..
        } = *self;
        let singular = word.before(ALL, "s");
        if singular.ends_with("Hi") || singular.ends_with(|it| !"aiouès".contains(it)) {
            word.remove(ALL, "s");
        }
        _ = match word.longest(rv, "ion ier ière Ier Ière e") {
            Some("ion") => word.before(rv, "ion").ends_with(['s', 't']) && word.remove(r2, "ion"),
            Some("e") => word.remove(rv, "e"),
            Some(suffix) => word.replace(rv, suffix, "i"),
            None => false,
        };
    }
}
