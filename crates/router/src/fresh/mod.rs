//! What shows a router that an answer is current.

pub(crate) mod contacts;
pub(crate) mod enrolment;
pub(crate) mod guard;
pub(crate) mod progress;
pub(crate) mod user_news;
