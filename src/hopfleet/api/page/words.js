// What a map's words mean. The server makes the vocabulary from that of the commands.

import words from "./vocabulary.js";

export const { BASES, CAUSES, DROPPING, ENDINGS, KINDS, SCOPES, UNDECIDED, UNTIED } = words;

export const whichIsPartial = (why) => (why ? `${words.PARTIAL}: ${why}` : words.PARTIAL);

export const coded = (text, code) => (code === null ? text : `${text} (${words.UNREACHABLE[code] ?? `code ${code}`})`);

export const endingOf = ({ ending, code, borrowed }) => coded(ENDINGS[ending], code) + (borrowed ? words.BORROWED : "");
