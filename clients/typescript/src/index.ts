export { ArchiveClient, type BalancePage, type Summary, type Usage } from "./archive.js";
export { type Call, Client, type Settings } from "./client.js";
export type * from "./results.js";
export { tokenFile, type TokenSource } from "./tokens.js";
