//! The commands on hashes that have more to parse than a key and a field.

use bytes::Bytes;
use huddle_client::{Operation, Projection};

use super::Refusal;
use super::keyspace::{cursor, empty_page, page_options};
use super::words::{first, integer, is, syntax_error, wrong_arity};
use crate::reply_format::ReplyFormat;
use crate::resp::Words;
use crate::step::Access;

/// `HSET key field value...`, and `HMSET`.
pub fn set(arguments: &[Bytes], format: ReplyFormat, name: &str) -> Result<Access, Refusal> {
    if arguments.len().is_multiple_of(2) {
        return Err(wrong_arity(name));
    }
    let pairs = arguments[1..].chunks(2).map(|pair| (pair[0].clone(), pair[1].clone()));
    Ok(Access::write(format, &arguments[0], Operation::SetFields(pairs.collect())))
}

/// `HGET key field`, and `HMGET`.
pub fn get(mut arguments: Words, format: ReplyFormat) -> Result<Access, Refusal> {
    let fields = arguments.drain(1..).collect();
    Ok(Access::read(format, arguments, Projection::Fields(fields)))
}

/// `HSTRLEN key field`, and `HEXISTS`.
pub fn field_length(mut arguments: Words, format: ReplyFormat) -> Result<Access, Refusal> {
    let field = arguments.remove(1);
    Ok(Access::read(format, arguments, Projection::FieldLength(field)))
}

/// `HSCAN key cursor [MATCH pattern] [COUNT n] [NOVALUES]`. A hash is one item, so it is one page.
pub fn scan(arguments: Words) -> Result<Access, Refusal> {
    cursor(&arguments[1])?;
    let (format, projection) = match page_options(&arguments[2..], Some("novalues")) {
        Ok(options) => {
            let format = ReplyFormat::FieldPage {
                pattern: options.pattern,
                with_values: !options.no_values,
            };
            (format, Projection::AllFields)
        }
        Err(refusal) => (
            ReplyFormat::RefusedIfPresent(Box::new((refusal, empty_page()))),
            Projection::FieldCount,
        ),
    };
    Ok(Access::read(format, first(arguments), projection))
}

/// `HRANDFIELD key [count [WITHVALUES]]`
pub fn random_fields(arguments: Words) -> Result<Access, Refusal> {
    let count = arguments.get(1).map(|word| integer(word)).transpose()?;
    let with_values = match arguments.get(2..) {
        None | Some([]) => false,
        Some([option]) if is(option, "withvalues") => true,
        Some(_) => return Err(syntax_error()),
    };
    let count_max = i64::MAX.unsigned_abs() / (1 + u64::from(with_values));
    if count.is_some_and(|count| count.unsigned_abs() > count_max) {
        return Err("ERR value is out of range".into());
    }
    let projection = if with_values { Projection::AllFields } else { Projection::FieldNames };
    Ok(Access::read(ReplyFormat::RandomFields { count, with_values }, first(arguments), projection))
}
