//! Redis's glob patterns, as `SCAN MATCH` and `KEYS` take them.

/// Whether `pattern` matches all of `text`.
///
/// `*` matches any bytes, and `?` any one. `[abc]`, `[a-c]` and `[^a]` match one byte of a set. `\`
/// makes the next byte ordinary. It takes time in proportion to the two lengths' product at worst.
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
    let (matches, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', set @ ..] => {
            let (contains, rest) = search_set(set, byte);
            (!contains, rest)
        }
        [b'[', set @ ..] => search_set(set, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    matches.then_some(rest)
}

/// Whether the set contains `byte`, and what follows the set. One left open ends with the pattern.
fn search_set(mut set: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut contains = false;
    loop {
        let (one_end, other_end, rest) = match set {
            [] => return (contains, set),
            [b'\\', literal, rest @ ..] => (*literal, *literal, rest),
            [b']', rest @ ..] => return (contains, rest),
            [first, b'-', last, rest @ ..] => (*first, *last, rest),
            [literal, rest @ ..] => (*literal, *literal, rest),
        };
        contains |= (one_end.min(other_end)..=one_end.max(other_end)).contains(&byte);
        set = rest;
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
        }
    }

    #[test]
    fn many_stars_do_not_make_it_search_for_ever() {
        assert!(!glob_matches(format!("{}b", "a*".repeat(100)).as_bytes(), &[b'a'; 480]));
    }
}
