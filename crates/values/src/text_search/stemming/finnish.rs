//! Snowball's Finnish stemmer. `r1` and `r2` are the starts of the regions that the algorithm calls so.

use super::Word;

const CASE_ENDINGS: &str = "han hen hin hon hän hön siin seen den tten n a ä tta ttä ta tä ssa ssä sta stä lla llä lta ltä lle \
    na nä ksi ine";

/// The region that is the whole word.
const ALL: usize = 0;

fn is_vowel(letter: char) -> bool {
    "aeiouyäö".contains(letter)
}

fn is_consonant(letter: char) -> bool {
    letter.is_ascii_lowercase() && !is_vowel(letter)
}

fn ends_with_any(text: &str, suffixes: &str) -> bool {
    suffixes.split(' ').any(|it| text.ends_with(it))
}

fn ends_with_long_vowel(text: &str) -> bool {
    ends_with_any(text, "aa ee ii oo uu ää öö")
}

pub fn stem(word: &str) -> String {
    let mut word = Word(word.to_owned());
    let r1 = word.region_after(0, is_vowel);
    let r2 = word.region_after(r1, is_vowel);
    remove_particle(&mut word, r1, r2);
    remove_possessive(&mut word, r1);
    let had_case = remove_case(&mut word, r1);
    remove_comparison(
        &mut word,
        r2,
        "mpi mpa mpä mmi mma mmä impi impa impä immi imma immä eja ejä",
    );
    if had_case {
        _ = word.remove(r1, "i") || word.remove(r1, "j");
    } else if word.before(r1, "t").ends_with(is_vowel) {
        word.remove(r1, "t");
        remove_comparison(&mut word, r2, "mma imma");
    }
    tidy(&mut word, r1);
    word.0
}

fn remove_particle(word: &mut Word, r1: usize, r2: usize) {
    _ = match word.longest(r1, "kin kaan kään ko kö han hän pa pä sti") {
        Some("sti") => word.remove(r2, "sti"),
        Some(suffix) => {
            word.before(ALL, suffix)
                .ends_with(|it| is_vowel(it) || "nt".contains(it))
                && word.remove(r1, suffix)
        }
        None => false,
    };
}

fn remove_possessive(word: &mut Word, r1: usize) {
    let Some(suffix) = word.longest(r1, "si ni nsa nsä mme nne an än en") else {
        return;
    };
    let before = word.before(ALL, suffix);
    let is_possessive = match suffix {
        "si" => !before.ends_with('k'),
        "an" => ends_with_any(before, "ta ssa sta lla lta na"),
        "än" => ends_with_any(before, "tä ssä stä llä ltä nä"),
        "en" => ends_with_any(before, "lle ine"),
        _ => true,
    };
    if is_possessive && word.remove(r1, suffix) && suffix == "ni" {
        word.replace(ALL, "kse", "ksi");
    }
}

fn remove_case(word: &mut Word, r1: usize) -> bool {
    let Some(mut suffix) = word.longest(r1, CASE_ENDINGS) else {
        return false;
    };
    let is_only_n = match suffix {
        "siin" | "den" | "tten" => !ends_with_any(word.before(r1, suffix), "ai ei ii oi ui äi öi"),
        "seen" => !ends_with_long_vowel(word.before(r1, suffix)),
        _ => false,
    };
    if is_only_n {
        suffix = "n";
    }
    let before = word.before(ALL, suffix);
    let is_case = match suffix {
        _ if let Some(rest) = suffix.strip_prefix('h') => {
            before.ends_with(rest.trim_end_matches('n'))
        }
        "a" | "ä" => before
            .strip_suffix(is_vowel)
            .is_some_and(|it| it.ends_with(is_consonant)),
        "tta" | "ttä" => before.ends_with('e'),
        _ => true,
    };
    let takes_vowel = suffix == "n" && (ends_with_long_vowel(before) || before.ends_with("ie"));
    if is_case && word.remove(r1, suffix) && takes_vowel {
        word.0.pop();
    }
    is_case
}

fn remove_comparison(word: &mut Word, r2: usize, suffixes: &str) {
    if let Some(suffix) = word.longest(r2, suffixes)
        && !(suffix.starts_with('m') && word.before(ALL, suffix).ends_with("po"))
    {
        word.remove(r2, suffix);
    }
}

fn tidy(word: &mut Word, r1: usize) {
    if word.0.len() < r1 {
        return;
    }
    let last_steps: [fn(&str) -> bool; 4] = [
        ends_with_long_vowel,
        |end| {
            end.strip_suffix(['a', 'ä', 'e', 'i'])
                .is_some_and(|it| it.ends_with(is_consonant))
        },
        |end| ends_with_any(end, "oj uj"),
        |end| end.ends_with("jo"),
    ];
    for loses_last_letter in last_steps {
        if loses_last_letter(word.region(r1)) {
            word.0.pop();
        }
    }
    let head = word.0.trim_end_matches(is_vowel);
    let mut last = head.chars().rev();
    if last
        .next()
        .is_some_and(|it| is_consonant(it) && last.next() == Some(it))
    {
        word.0.remove(head.len() - 1);
    }
}
