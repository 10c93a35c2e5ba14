//! Lets a long string or comment have `[[` inside it, as Redis does.
//!
//! Our Lua is built to refuse that between `[[` and `]]`, but not between `[=[` and `]=]`. So such brackets are
//! widened. Invariant: no string's value and no line's number changes.

use memchr::memmem::find;

/// The same code, with brackets that Lua takes.
pub fn widened(mut code: &[u8]) -> Vec<u8> {
    let mut widened = Vec::with_capacity(code.len());
    while !code.is_empty() {
        let token = code.split_off(..token_bytes(code).unwrap_or(code.len())).unwrap_or_default();
        let (dashes, rest) = token.split_at(if token.starts_with(b"--") { 2 } else { 0 });
        match rest.strip_prefix(b"[[").and_then(|it| it.strip_suffix(b"]]")) {
            Some(text) if find(text, b"[[").is_some() => {
                let longest = text.split(|&byte| byte != b'=').map(<[u8]>::len).max();
                let level = b"=".repeat(longest.unwrap_or(0) + 1);
                widened.extend([dashes, b"[", &level, b"[", text, b"]", &level, b"]"].concat());
            }
            _ => widened.extend(token),
        }
    }
    widened
}

/// What the string or comment at the front takes, or else one byte. None if it never ends.
fn token_bytes(code: &[u8]) -> Option<usize> {
    let start = if code.starts_with(b"--") { 2 } else { 0 };
    if let Some(level) = bracket_level(&code[start..]) {
        let closing = [b"]", &b"=".repeat(level)[..], b"]"].concat();
        return Some(find(code, &closing)? + closing.len());
    }
    match code[0] {
        _ if start > 0 => code.iter().position(|byte| b"\r\n".contains(byte)),
        quote @ (b'"' | b'\'') => {
            let mut end = 1;
            while *code.get(end)? != quote {
                end += 1 + usize::from(code[end] == b'\\');
            }
            Some(end + 1)
        }
        _ => Some(1),
    }
}

/// How many `=` the long bracket at the front has, if there is one.
fn bracket_level(code: &[u8]) -> Option<usize> {
    let level = code.strip_prefix(b"[")?.iter().position(|&byte| byte != b'=')?;
    (code[1 + level] == b'[').then_some(level)
}
