package dev.escrow.documents;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** The links of a Markdown page, and the anchors that GitHub gives its headings. */
record Page(List<String> links, Set<String> anchors) {
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();

  static Page parse(String markdown) {
    var page = new Page(new ArrayList<>(), new HashSet<>());
    IdGenerator ids = IdGenerator.builder().build();
    PARSER
        .parse(markdown)
        .accept(
            new AbstractVisitor() {
              @Override
              public void visit(Link link) {
                page.links.add(link.getDestination());
                visitChildren(link);
              }

              @Override
              public void visit(Image image) {
                page.links.add(image.getDestination());
              }

              @Override
              public void visit(Heading heading) {
                page.anchors.add(ids.generateId(textOf(heading)));
                visitChildren(heading);
              }
            });
    return page;
  }

  private static String textOf(Node node) {
    var text = new StringBuilder();
    for (Node child = node.getFirstChild(); child != null; child = child.getNext()) {
      text.append(
          switch (child) {
            case Text plain -> plain.getLiteral();
            case Code code -> code.getLiteral();
            default -> textOf(child);
          });
    }
    return text.toString();
  }
}
