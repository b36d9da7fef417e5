# The source accepted tables that it could not mirror, or not without harm

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| The rows of inheritance children were missing. | The source read `ONLY` the parent. | It refuses the table, since no index keeps the keys unique across children. |
| 12,800 yen became `$128.00`. | `money` takes its scale from `lc_monetary`, which the source sets to `C`. | A type needs an immutable output function, or one whose settings the source fixes. `money` passes only if the database's locale prints as `C` does. |
| `false` in a domain over a domain became `"f"`. | It followed `typbasetype` once. | It follows it to the end. |
| The application's updates failed, also after the source had stopped. | Since version 18, a published replica identity must have no unpublished generated column. | A new publication publishes stored columns, and other cases are refused before it is created. |

A later migration can have the last effect too, as can a dropped primary key. Before it exits, the source removes such a table from its own publication. Updates fail until then, or for as long as the source is down:
PostgreSQL has no publication that yields to the application.

Using the database's `lc_monetary` was rejected: a reload of the configuration would change the text of later rows only.

**Cost.** Configurations with those tables now exit with status 1.

**Tests.** In `PostgresSourceTest`: `unsuitableTableIsRefused`, `moneyOfAnotherLocaleIsRefused`, `nestedDomainsHaveTheEncodingOfTheirBaseType`, `storedGeneratedColumnInTheIdentityIsPublished`,
`tableThatCannotBeUpdatedWhilePublishedLeavesThePublication`.
