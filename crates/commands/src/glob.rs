//! Redis's glob patterns, as `SCAN MATCH` and `KEYS` take them.

/// Whether `pattern` matches all of `text`.
///
/// `*` matches any bytes, and `?` any one. `[abc]`, `[a-c]` and `[^a]` match one byte of a set. `\`
/// makes the next byte ordinary. It takes time in proportion to the two lengths' product at worst,
/// so a [`Glob`] is for texts that may be long or many.
pub fn glob_matches(pattern: &[u8], text: &[u8]) -> bool {
    let (mut pattern, mut text) = (pattern, text);
    // What follows the last star, and the text from where that star has stopped. Earlier stars
    // never need to take more: the last one can take it instead.
    let mut star = None;
    loop {
        if let [b'*', rest @ ..] = pattern {
            (pattern, star) = (rest, Some((rest, text)));
            continue;
        }
        let [byte, later @ ..] = text else { return pattern.is_empty() };
        (pattern, text) = match (match_one(pattern, *byte), star) {
            (Some(rest), _) => (rest, later),
            (None, Some((after_star, [_, from @ ..]))) => *star.insert((after_star, from)),
            (None, _) => return false,
        };
    }
}

/// The rest of the pattern, if its first element matches `byte`.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let mut contains = false;
    let (is_negated, rest) = element(pattern, |low, high| contains |= low <= byte && byte <= high)?;
    (contains != is_negated).then_some(rest)
}

/// Reads the first element, which is no star, and visits each range of bytes that it names. Says
/// whether it matches all other bytes instead, and what follows it. A set that is left open ends with
/// the pattern.
fn element(pattern: &[u8], mut visit: impl FnMut(u8, u8)) -> Option<(bool, &[u8])> {
    let (is_negated, mut set) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => return Some((true, rest)),
        [b'[', b'^', set @ ..] => (true, set),
        [b'[', set @ ..] => (false, set),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => {
            visit(*literal, *literal);
            return Some((false, rest));
        }
    };
    loop {
        let (one_end, other_end, rest) = match set {
            [] => return Some((is_negated, set)),
            [b'\\', literal, rest @ ..] => (*literal, *literal, rest),
            [b']', rest @ ..] => return Some((is_negated, rest)),
            [first, b'-', last, rest @ ..] => (*first, *last, rest),
            [literal, rest @ ..] => (*literal, *literal, rest),
        };
        visit(one_end.min(other_end), one_end.max(other_end));
        set = rest;
    }
}

type Word = u128;
const WORD_BITS: usize = Word::BITS as usize;

/// A pattern of [`glob_matches`], prepared so that it reads each byte of a text once, at one step for
/// each 128 bytes of the pattern.
///
/// It follows all ways to match at once (the *shift-and* method). Bit `n` of a row stands for the
/// place after `n` elements, not counting stars.
#[derive(Clone, Debug)]
pub struct Glob {
    /// A row for each byte: the places whose next element matches it.
    advancing: Vec<Word>,
    /// One row: the places that have a star.
    stars: Vec<Word>,
    /// The place after the last element.
    end: usize,
}

impl Glob {
    /// Prepares `pattern`.
    pub fn new(mut pattern: &[u8]) -> Self {
        let words = pattern.len() / WORD_BITS + 1;
        // At first a row holds only how it differs from the one before, so a wide range is cheap.
        let (mut advancing, mut stars) = (vec![0; 257 * words], vec![0; words]);
        let (mut end, mut ranges) = (0, Vec::new());
        loop {
            let (word, bit): (_, Word) = (end / WORD_BITS, 1 << (end % WORD_BITS));
            if let [b'*', rest @ ..] = pattern {
                stars[word] |= bit;
                pattern = rest;
                continue;
            }
            let note = |low, high| ranges.push((usize::from(low), usize::from(high) + 1));
            let Some((is_negated, rest)) = element(pattern, note) else { break };
            if is_negated {
                advancing[word] ^= bit;
            }
            ranges.sort_unstable();
            let mut covered = 0;
            for (from, until) in ranges.drain(..) {
                advancing[from.max(covered) * words + word] ^= bit;
                covered = until.max(covered);
                advancing[covered * words + word] ^= bit;
            }
            (pattern, end) = (rest, end + 1);
        }
        for at in words..advancing.len() {
            advancing[at] ^= advancing[at - words];
        }
        Self { advancing, stars, end }
    }

    /// Whether it matches all of `text`.
    pub fn matches<'a>(&self, text: impl IntoIterator<Item = &'a u8>) -> bool {
        let (stars, words) = (&self.stars[..], self.stars.len());
        let reached: &mut [Word] = &mut vec![0; words];
        reached[0] = 1;
        for &byte in text {
            let advancing = &self.advancing[usize::from(byte) * words..][..words];
            let (mut carry, mut any) = (0, 0);
            for word in 0..words {
                let advanced = reached[word] & advancing[word];
                reached[word] = advanced << 1 | carry | reached[word] & stars[word];
                (carry, any) = (advanced >> (WORD_BITS - 1), any | reached[word]);
            }
            if any == 0 {
                return false;
            }
        }
        reached[self.end / WORD_BITS] >> (self.end % WORD_BITS) & 1 == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_match_as_in_redis() {
        let cases = [
            ("*", "", true),
            ("h?llo", "hello", true),
            ("h?llo", "hllo", false),
            ("h*llo", "hllo", true),
            ("h*l*o", "heelxlo", true),
            ("h*llo", "hellox", false),
            ("h[ae]llo", "hallo", true),
            ("h[^e]llo", "hello", false),
            ("h[b-a]llo", "hallo", true),
            ("h[\\]]llo", "h]llo", true),
            ("a\\*", "a*", true),
            ("a\\*", "ab", false),
            ("a\\", "a\\", true),
            ("a[bc", "ab", true),
            ("a[]", "ab", false),
            ("", "a", false),
        ];
        for (pattern, text, matches) in cases {
            assert_eq!(glob_matches(pattern.as_bytes(), text.as_bytes()), matches, "{pattern}");
            assert_eq!(
                Glob::new(pattern.as_bytes()).matches(text.as_bytes()),
                matches,
                "{pattern}"
            );
        }
    }

    #[test]
    fn many_stars_do_not_make_it_search_for_ever() {
        assert!(!glob_matches(format!("{}b", "a*".repeat(100)).as_bytes(), &[b'a'; 480]));
    }

    /// Every text of up to `length_max` of these bytes.
    fn texts(bytes: &[u8], length_max: u32) -> impl Iterator<Item = Vec<u8>> {
        let text = move |length, number: usize| {
            (0..length).map(|at| bytes[number / bytes.len().pow(at) % bytes.len()]).collect()
        };
        (0..=length_max)
            .flat_map(move |length| (0..bytes.len().pow(length)).map(move |it| text(length, it)))
    }

    #[test]
    fn a_prepared_pattern_agrees_with_the_search() {
        let short_texts: Vec<_> = texts(b"\0a]\xff", 3).collect();
        for pattern in texts(b"*?[]^-\\a\xff", 5) {
            let glob = Glob::new(&pattern);
            for text in &short_texts {
                assert_eq!(
                    glob.matches(text),
                    glob_matches(&pattern, text),
                    "{pattern:?} {text:?}"
                );
            }
        }
    }

    #[test]
    fn ranges_may_overlap_at_any_place_of_a_long_pattern() {
        for length in 120..260 {
            let pattern = format!("{}*[c-fa-db]*[^b-da-cb]", "?".repeat(length));
            let glob = Glob::new(pattern.as_bytes());
            for end in texts(b"bdeg", 3) {
                let text = [vec![b'x'; length], end].concat();
                assert_eq!(glob.matches(&text), glob_matches(pattern.as_bytes(), &text));
            }
        }
    }

    #[test]
    fn a_pattern_that_nearly_matches_everywhere_reads_each_byte_once() {
        let glob = Glob::new(format!("*{}b", "a".repeat(1022)).as_bytes());
        let text = || std::iter::repeat_n(&b'a', 1 << 20);
        assert!(!glob.matches(text()));
        assert!(glob.matches(text().chain(b"b")));
    }
}
